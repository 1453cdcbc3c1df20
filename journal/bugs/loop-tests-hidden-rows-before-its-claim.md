# A loop tested hidden rows before its claim

## Who found it

`TenantsTest` at seeds 17, 900004 and 900005. The tester of crossed features, a model, showed it on a node.

## How it showed

`[l IN all WHERE l.note =~ ... AND l.carrier = $auth.carrier]` gave `too_expensive` exactly if a hidden load had a long note.

## Cause

A barrier orders a clause's conditions, and not the operands inside one.

## Fix

`PermissionOrder` puts the claims first in each `AND`, and in each `OR` that may be negated. It comes from the unreleased 0.10.0. A claim that gives null ends the `AND` wherever false does as well.

A claim that fails doesn't end it, since `e.kind = 'acl' AND $auth.sub IN e.readers` must stay false for an element of another kind. A view also still decodes all that one condition reads. Both hold inside a policy too.

## Test

`TenantsTest.aFixedConditionInsideAPermissionWaitsForTheClaim`, and those seeds.

## Cost

None.
