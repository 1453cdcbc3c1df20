# The pages had small faults of layout and wording

## Who found it
The tester of the two web pages, a model.

## How it showed, its cause and the fix

| Page | Fault | Cause | Fix |
| --- | --- | --- | --- |
| node | A notice stayed for up to 5 s above a row that had its name | Only a timer asked again | A change of rows under a notice asks again, within a second |
| node | A dead voter lost its name | The cluster's list has only addresses | The page keeps the names that it has seen. One that is opened later has only the address |
| node | A `metrics` token was told that Watch needs the role `console`, with which it fails too | The node named the least role that may connect | It names them all, and what `console` is for |
| control room | At 320 px, titles overlapped, and the Desk menu covered LIVE | Three columns that don't wrap | Titles wrap, and the menu has a row of its own |
| control room | The page showed through the notice for half a second | The flash replaced its colour with a clear one | The flash lies over that colour |
| control room | A reload returned to Desk 1 | Nothing kept the choice | The browser tab keeps it |

## Test
In a browser: `aNoticeGoesWithTheRowThatBeliesIt` and `asMetrics` in `node-page.js`, `NodePageTest.aVoterThatIsDownIsShown`, and `aSmallPhoneShowsAllAndKeepsItsDesk` in `control-room.js`.

## Cost
A query that has a notice, and whose rows keep changing, is checked each second.
