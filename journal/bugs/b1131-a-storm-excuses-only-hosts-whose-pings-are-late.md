# B1131: one late read in a storm cost a slow host a shelf, because its pings were prompt

Status: fixed.

## How it showed
In a storm on 60 machines, a host that had a fifth of the link that it was told of failed one check by its keeper, and its shelf was moved.

## Cause
A storm excused one failed check, but only for a host that counted as slow when the check began or ended. Pings go first on a link, so this host's standing
went back and forth, and its log shows it as good at both moments. Why its reply was so late is not known.

## Fix
A storm excuses one failed check of any host (`readsAreLoaded`). The time still adds up, and the second costs the shelf. A liar gains nothing, since it could always have answered a ping late.

## Tests
`TestAStormExcusesAHostThatFailsItsReadersOnlyOnce` in `keeper/audit`.
