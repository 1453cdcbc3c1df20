// A word is a run of letters and digits. search() takes "1½" for the words 11 and 2, since it spells the fraction out before it looks for
// the ends of words. So a search for 11 finds a pipe of 1½ inches. It also joins two words that a zero-width space divides,
// which is how Thai and Khmer text marks its words, and then doesn't find the second.
// Good: each search gives the answer listed. CONTROL=1 puts a plain space between the words.
const { connect, CONTROL, log, loneVoter, run } = require("../lib");

run(async () => {
  await loneVoter("512m");
  const c = await connect();
  const gap = CONTROL ? " " : "";
  const searches = [
    { text: `Pipe 1${gap}½ inch`, typed: "pipe 11", finds: false },
    { text: `Hose 2${gap}¾ m`, typed: "23 hose", finds: false },
    { text: `ขนส่ง\u200b${gap}สินค้า`, typed: "สินค้า", finds: true },
    { text: `Nord\u200b${gap}Fracht`, typed: "fracht", finds: true },
  ];
  const query = "UNWIND $searches AS s WITH s WHERE search(s.text, s.typed) <> s.finds RETURN s";
  const wrong = (await c.read(query, { searches })).flat();
  log({ wrong });
  return wrong.length === 0;
});
