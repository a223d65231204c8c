# Fixes that are written but not merged

Apply one with `git am -3`, finish it, and delete its file. Those for B1691 and B1693 pass their own tests, and have not been through `.ci/run`. The attempt at B1561 does not yet mend seed 52595.
