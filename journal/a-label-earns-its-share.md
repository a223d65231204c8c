# A region's limit on seats follows its share of the machines

- **Problem.** Every region had the same limit on a group's seats, and hosts name no region by default. So 20 hosts that each named a region
  of their own held 60 hosts with none to four seats.
- **Options.** Exempt hosts with no region label; or limit each region to its share, or twice its share, of the hosts or of the machines.
- **Choice.** Twice the region's share, counted in machines.
- **Figure.** On real nodes the 20 had 20 of each file's 24 slots. They now have 5.9 on average and 11 at most (120 files, one run each).

## The options
A *label* here is the region that a host says it is in.

| | |
|---|---|
| No limit on the empty label | The same attack works wherever most honest hosts give one true label |
| A limit of exactly the share | A fair draw exceeds that nearly half the time, and the seats denied go to the small labels |
| Twice the share of the hosts | Keys are free. A thousand on one machine would make 60 honest hosts a twentieth of the swarm, and bring back the limit of four |
| **Twice the share of the machines** | With those thousand keys the 20 still get six seats, in `placement`'s test |

New groups, repairs and the moves that spread old groups more widely all ask `placement.Limits`, so the rule is in one place. Before,
spreading would also have moved old files to the 20.

## What it costs
Region labels now protect less where regions are few. At 8 of 24, three equal regions may have 16 seats each, where they had 8, and with two
there is no limit. A fair draw then gives a particular region of the two 17 seats in 3% of groups. With twelve equal regions or more the
limit is still four. `status` warns whenever some region may have more, and gives the number; under the attack it used to say nothing.

## What we got wrong
A test of moving old groups to a wider placement gave three hosts of seven a label each, and required three of four seats to move to them.
That is the attack. It now gives them a machine each.
