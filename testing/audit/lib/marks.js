// Each commit leaves a mark, so that its loss or its repeat shows in all later revisions.

let tickets = 0;

export const markOf = (writer, ticket) => ({
  put: ["Writer", writer],
  set: { ticket },
  add: { commits: 1, tickets: ticket },
});

/** A named write makes the mark itself, from its parameters. */
export function marked(body, writer, seq) {
  const ticket = ++tickets;
  if (body.name) return { writer, seq, ...body, params: { ...body.params, writer, ticket } };
  return { writer, seq, ...body, do: [...body.do, markOf(writer, ticket)] };
}

export const ticketOf = (body) =>
  body.params?.ticket ?? body.do.findLast((c) => c.put?.[0] === "Writer")?.set?.ticket;
