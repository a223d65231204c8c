# When all keepers are cut off from most hosts

- **Problem.** A keeper asked only other keepers to confirm that a host was silent. So when all keepers lost sight of most hosts, they
  agreed that those hosts were gone.
- **Options.** Always ask hosts as well; never declare a large loss; or ask hosts only about a large one.
- **Choice.** Hosts, drawn in proportion to their seats, must confirm any silence of over a quarter of a keeper's seats.
- **Figure.** With six hosts of seven hidden from two keepers, hosts used to be declared gone within 6 s. Now none is in three graces, and
  `status` says why.

## Options
- **Always ask hosts.** Strangers would have a say in every ordinary loss, and a host that keepers cannot challenge should lose its
  shelves even if readers reach it.
- **Stop above some share, and wait for the admin.** A true disaster is when repair matters most. It gets a warning instead.
- **Ask hosts about a wide silence.** Chosen. If most of five hosts that are asked can reach the silent hosts, or none can be asked, the
  silence is unconfirmed. A keeper with a third of its seats unconfirmed stops the clock by which it times hosts, as before. A quarter is
  less than a third, so every silence that could stop the clock has been put to hosts.

## Attackers must not be able to stop the clock
The clock used to stop when enough machines were silent, and a reviewing model stopped it with 36 addresses that held nothing: three dead hosts
kept 43 seats for the whole run, with no warning. Now silence is counted in seats, and the confirming hosts are drawn by seats. In the same
attack the dead hosts had no seat after 15 s, the first time that we looked.

Hosts with a third of the seats can still stop the clock. `status` therefore watches the result: it counts every host with seats that has
been silent for a grace and a half and is not gone, whatever the reason.

## Left open
The confirming hosts are those that the keepers can still reach. If only an attacker's hosts are, they confirm the silence of all the others.
Nothing that a keeper can check tells that from a true loss, so it is only warned of, as a surge of gone hosts.
