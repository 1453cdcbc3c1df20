# A restore went on without a policy

## Who found it

The tester of the operator's tools, a model. It also suspected the three smaller faults below.

## How it showed

A cluster of 0.8.0 refused a policy that used `search()`. The restore left it out, stored the queries and loaded the data, so consoles saw every row.

## Cause

Each faulty definition was left out by itself, which is safe only for a query or a write.

## Fix

The policies are stored together before any data. If they are refused, the restore takes back its bookmark and stops.

Three smaller faults were real too:

- A restore that was killed before its first batch left its definitions to the restore of another backup. Names now go last, and a restore that may have stored policies can be finished only with its own file. A cluster that has policies or names for consoles which the backup lacks is refused.
- One refused constraint kept the later ones from being created. All are now tried, and the graph stays closed until all are there.
- `restore --data` with a misspelt file took the mark off a folder whose restore was cut short. The mark now stays.

## Test

`RestoreTest`, and `HalfLoadedTest.aRestoreRefusesAQueryForConsolesThatTheBackupLacks`.

## Cost

A backup with a policy that the cluster refuses can no longer be restored through its URL. A named query that needs a higher feature level is now refused only after the data is loaded.
