# B3430: `drill model` lets only one keeper use each host, except after a large loss

Status: fixed.

## How it showed
`drill model --targets-storm --hosts 1000 --keepers 8 --shelf-size 562MB --groups 14345 --files 117 --hard-disks --age 8 --seed 1` left 21,158 shelves late in plain churn, some by two hours. With one keeper none was late.

## Cause
One keeper has first call on each status of a host, and the others use capacity that has stayed spare for two beats. In the calm a step of the model is twelve beats, and a host speaks only when something has changed.
So the others never see that. Real hosts answer a ping in every beat.

To give every keeper first call in the calm left no shelf late, but had 234,306 orders refused, where there had been 7,704. That was not kept.

## Fix
In a calm step the keepers now take turns. Each has first call, and the hosts speak again before the next one plans. A storm's steps are one beat long, and are as before.

With the command above, the code before the fix had 34 shelves late in churn, the longest after 33 minutes, and 1,735 orders refused. After it none was late, the longest took 11 minutes, and 2,206 were refused, over a larger storm.

## Cost
Keepers no longer plan side by side in the calm, so a model with several uses fewer cores then. That run took 119 s of processor, where it took 91, with 9% more shelves to heal.

## Tests
`TestChurnHealsAsSoonUnderEightKeepersAsUnderOne`. The expected failure compared the longest repair of one seed, but under one keeper that is 15 to 23 minutes by the seed alone. After the fix its seed gave 20 minutes against 15, and three others 11 against 23, 15 against 23 and 15 against 20.
It now adds up three seeds, and also counts the refused orders: 4,000 to 5,300 in each before, and at most 6 after. It is those that fail it without the fix.

## A second model's check
It found the new test less strict: seed 1 alone still misses the old limit, with 20 minutes against 15, and the sum of three seeds hides that. So the test now also demands that no shelf is late in any seed.
Calm steps no longer model keepers that compete for a host, so the model cannot show a defect there.
