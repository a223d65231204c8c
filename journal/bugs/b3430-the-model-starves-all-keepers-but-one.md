# B3430: `drill model` lets only one keeper use each host, except after a large loss

Status: open. Effect: tests.

## How it showed
`drill model --targets-storm --hosts 1000 --keepers 8 --shelf-size 562MB --groups 14345 --files 117 --hard-disks --age 8 --seed 1` left 21,158 shelves late in plain churn, some by two hours. With one keeper none was late.

## Cause
One keeper has first call on each status of a host, and the others use capacity that has stayed spare for two beats. In the calm a step of the model is twelve beats, and a host speaks only when something has changed.
So the others never see that. Real hosts answer a ping in every beat.

To give every keeper first call in the calm left no shelf late, but had 234,306 orders refused, where there had been 7,704. That was not kept.

## Known issue
With several keepers and large shelves, `drill model` heals ordinary churn too slowly. Give it `--keepers 1` for those figures.
