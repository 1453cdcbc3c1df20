# The known issues' suite

Over a hundred bugs were open at once, and each needed a test that is expected to fail. Most show only on real processes, so the testers' scripts were
kept, formatted and linted, in place of being written again in JUnit. The testers were models.

| Choice | Why |
| --- | --- |
| A script is deleted when its bug is fixed | The fix brings a quick test in its own module. Keeping both would double CI's time |
| A script that depends on timing never fails the run | Whether a node dies of a storm depends on the machine. Such a script can rot unnoticed, so its outcome is printed |
| A few are left out of CI | They need an older build, or wait for minutes |

## What testing the fixes showed

Each group of fixes went to a tester who had not written it, and nearly every group had broken something that 0.3.0 did rightly. The wrong guess was
the same each time: that a safe rule is free. A bound on routing started views over that plain telemetry had not touched. Checking a permission first built the product
of two branches. Keeping every stop of the follower let a stray process stop the real one. A charge for counted repeats refused `.{1,1000}`.

What found these was running ordinary work on 0.3.0 and on the new build, side by side. The scripts of the original bugs all passed meanwhile.
