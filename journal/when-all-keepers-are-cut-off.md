# When all keepers are cut off

Keepers were each other's witnesses, so when all of them lost sight of most hosts, they agreed that those were gone. We could always
ask hosts as well, never declare a large loss, or ask hosts only about a large one. Hosts, drawn by seats, now have to confirm any
silence of over a quarter of a keeper's seats. With six hosts of seven hidden from two keepers, hosts were declared gone within 6 s
before; now none is in three graces, and `status` says why.

## Options
- **Always ask hosts.** Strangers would have a say in every ordinary loss, and a host that keepers cannot challenge should lose its
  shelves even if readers reach it.
- **Stop above some share, and wait for the admin.** A true disaster is when repair matters most. It gets a warning instead.
- **Ask hosts about a wide silence.** Chosen. If most of five reach the silent hosts, or none can be asked, the silence is unconfirmed. A
  keeper with a third of its seats unconfirmed stops its clock, as before. The first share is below the second so that every silence
  that could stop the clock has been put to hosts.

## Not a new way to stop repair
The clock used to stop by machines, and an audit stopped it with 36 addresses that held nothing: three dead hosts kept 43 seats for the whole
run, with no warning. Both the tally and the witnesses now go by seats. In the same attack the dead hosts had no seat after 15 s, the first
time that we looked.

Hosts with a third of the seats can still stop the clock. `status` therefore watches the result: it counts every host with seats that has
been silent for a grace and a half and is not gone, whatever the reason.

## Left open
The witnesses are those that the keepers can still reach. If only an attacker's hosts are, they confirm the silence of all the others.
Nothing that a keeper can check tells that from a true loss, so it is only warned of, as a surge.
