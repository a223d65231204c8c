# Fixes that are written but not merged

Apply one with `git am -3`, finish it, and delete its file.
