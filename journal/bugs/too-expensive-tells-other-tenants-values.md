# `too_expensive` told another tenant's values

## Who found it

The tester of tokens and tenants, a model.

## How it showed

With the manual's own permission pattern, `l.price >= $least AND any(t IN $tags ...)` and a long list, the answer was `too_expensive` just if the first filter held on a hidden load. Twenty reads gave its price.

## Cause

Each condition was tested as soon as its variables were bound, which could be before the permission was.

## Fix

The checker follows claims through a query, and `Permission` says for each condition of a clause what it waits for and in which order it is tested. The views and the log both plan by it. A view also reads nothing else of a vertex until it has been accepted. [The reasons, and what remains](../permission-first.md).

## Test

`TenantsTest` in the `view` module runs generated queries on two graphs that differ only in another tenant's values, and wants the same answers, errors and work from reads, guards and statements, and the same answers from views. All of its 12 cases fail without the fix. `AgreementTest` runs its random queries with claims too.

## Cost

Only queries that read `$auth` are planned differently. Those that come to a row before its permission visit it twice, and a permission by `EXISTS` now runs before the cheap filters. Speed was not measured. Commits follow the fix from feature level 3.
