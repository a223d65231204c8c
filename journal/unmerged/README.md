# Fixes that are written but not merged

Apply one with `git am -3`, finish it, and delete its file. The attempt at B1561 does not yet mend seed 52595.
