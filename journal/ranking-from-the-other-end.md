# Leaving a common value for the label that a query ranks

`MATCH (l:Load {tenant: $t})-[:FOR]->(c:Customer) ... ORDER BY c.name LIMIT 50` started from the tenant, and joined all its loads. With 80,000 of them that took 401,000 steps and 2 MB.
Without the filter, the plan starts from the first customers and takes 2,500.

| Option | Verdict |
| --- | --- |
| Let every plan count on its ranking | No. Samples tell the size of a typical tenant, and a tenant with ten loads would then pass all customers and all their loads |
| Let a view do so once its seek has found many | Chosen. It turns round only if that looks no dearer than what it has already spent, so a wrong guess loses little |

Such a plan may lack the index of its order, since its estimate includes a scan of the ranked label. It is dropped if it turns out to have no screen.

That alone gave 121,000 steps and 151 KB. The names all began with `Customer `, and a rank tells only the first seven bytes apart. A walk along an index ranks texts around the first that it meets, but a scan did not.
It now does too, if it is the plan's only screened lookup. Together they give 12,600 steps and 5 KB.

A pattern that a policy protects keeps its start, since the order would tell of hidden values.
