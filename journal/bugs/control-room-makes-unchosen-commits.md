# The control room made a commit that nobody chose, and showed old counts

## Who found it

The tester of the two web pages, a model.

## How it showed

A double tap on Reassign picked the truck that appeared under the finger. The dialog's pallet counts were frozen while the page said live, and two refusals gave false reasons.

## Cause

The dialog took taps at once, and was filled only when it opened.

## Fix

The page ignores taps for half a second after the dialog opens or is answered. The counts follow each push, and the refusals say only what the guard has shown.

## Test

`InstalledTest.theControlRoomWorksInABrowser`. Its expected refusal changed with the page's words.

## Cost

Half a second in which taps do nothing.
