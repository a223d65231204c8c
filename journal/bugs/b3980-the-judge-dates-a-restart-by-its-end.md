# B3980: the drill's judge blames a host that was down for over an hour for keeping a vanished client's slot

Status: fixed.

## How it showed
Seeds 9302962, 9302434 and 9301378 of the simulator broke `space-back` at 5007672d. In each, `host-outlasts-terms` stopped a host some minutes after it had taken a vanished client's slot, and started it over 80 minutes later.
It kept the slot, as [B1671](b1671-a-restart-keeps-a-vanished-clients-slot.md) says that it must. In the first two it passed the slot on in a handover. In the third that made k slots, so the file was listed and rebuilt.
Seed 9600226 did the same at 47b84539, with a handover after 88 minutes. It fails at f8d5595a too.

## Cause
`foundAtRestart` in `drill/verdict` excuses such a slot only if the host started before the slot had to be freed. It should ask when the host stopped.

## Fix
It asks when the host surely stopped, in the outage that the start ends. A host that ran past the time for freeing the slot is blamed as before, however long it was down afterwards.

## Tests
`TestAHostThatWasDownForLongMayKeepAVanishedClientsSlot` in `internal/drill/verdict`, which was the expected failure.
