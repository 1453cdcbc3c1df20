# A bulk update counted its own bookmark

## Who found it
A tester, a model, whose part was constraints and bulk updates.

## How it showed
`SET r.unowned = COUNT { MATCH (v) WHERE v.owner IS NULL }` stored 1, though every vertex had an owner.

## Cause
Only the leading vertex was kept from matching `_Update`.

## Fix
A bookmark has no edge. So each pattern that needs neither a label nor an edge gets `:!_Update`.

## Test
`RandomUpdatesTest` draws such counts.
