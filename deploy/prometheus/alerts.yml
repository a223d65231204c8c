# Alerts for those who run keepers. docs/runbook.md says what to do about each.
#
# Every keeper reports the whole swarm, so each rule takes the max or min over
# them. The waits suit the default deadline of 30 minutes.
groups:
  - name: holdfast-history
    rules:
      - alert: FilesUnreadable
        expr: min(holdfast_swarm_files_unreadable) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} files have too few slots in reach to be read"
          runbook: docs/runbook.md#files-are-close-to-loss
      - alert: FilesCloseToLoss
        expr: 3 * max(holdfast_swarm_least_spare_slots) < max(holdfast_swarm_full_spare_slots)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Some files have lost over two thirds of their spare slots
          runbook: docs/runbook.md#files-are-close-to-loss
      - alert: RepairLate
        expr: min(holdfast_swarm_oldest_loss_seconds) > max(holdfast_swarm_deadline_seconds)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A slot has been lost for {{ $value | humanizeDuration }}, which breaks the repair promise"
          runbook: docs/runbook.md#a-region-drops
      # These three take any keeper's word, as the one that is failing may see nothing wrong.
      - alert: SlotsUnproved
        expr: max(holdfast_swarm_oldest_unproved_seconds) > max(holdfast_swarm_deadline_seconds) / 4
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A proof has been due for {{ $value | humanizeDuration }}, so losses may go unseen"
          runbook: docs/runbook.md#repair-has-stalled
      - alert: ManyHostsUnproved
        expr: max(holdfast_swarm_hosts_overdue) > 0.01 * max(holdfast_swarm_hosts{standing="good"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Proofs are overdue on {{ $value }} hosts, which points to a keeper"
          runbook: docs/runbook.md#repair-has-stalled
      - alert: LossNearDeadline
        expr: max(holdfast_swarm_oldest_loss_seconds) > max(holdfast_swarm_deadline_seconds) * 11 / 12
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A slot has been lost for {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#repair-has-stalled
      - alert: SlotsCannotBeRebuilt
        expr: min(holdfast_swarm_holes) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} slots could not be rebuilt"
          runbook: docs/runbook.md#files-are-close-to-loss
      - alert: SlotsWrittenOff
        expr: min(delta(holdfast_swarm_slots_written_off[1d])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} more slots were found to be wrongly encoded, and written off"
          runbook: docs/runbook.md#slots-are-written-off
      - alert: DropSurge
        expr: max(holdfast_swarm_drop_surge) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A keeper's key has sent seated shelves to the trash, where they are safe for only a day
          runbook: docs/runbook.md#a-key-is-stolen
      - alert: RepairAwaitsHandover
        expr: max(holdfast_swarm_shelves_awaiting_handover) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} lost shelves have no host to go to until an old shelf is handed over"
          runbook: docs/runbook.md#shelves-are-left-over
      - alert: ManyHostsSilent
        expr: min(holdfast_swarm_hosts{standing="silent"}) / max(holdfast_swarm_hosts{standing="good"}) > 0.02
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "For every good host, {{ $value | humanize }} are silent"
          runbook: docs/runbook.md#a-region-drops
      - alert: ManyHostsGone
        expr: min(holdfast_swarm_gone_surge) > 0
        labels: {severity: page}
        annotations:
          summary: Far more hosts have been declared gone than churn explains
          runbook: docs/runbook.md#a-region-drops
      - alert: VerdictsWithheld
        expr: min(holdfast_swarm_verdicts_withheld) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} hosts are silent past the grace, and their shelves are not being moved"
          runbook: docs/runbook.md#repair-has-stalled
      - alert: ComplaintsOverdue
        expr: max(holdfast_swarm_complaints_overdue) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} complaints that a host fails its readers have no verdict, so losses may go uncounted"
          runbook: docs/runbook.md#repair-has-stalled
      - alert: BansPaused
        expr: min(holdfast_swarm_bans_waiting) > 0 or min(holdfast_swarm_banned_share) >= 0.05
        labels: {severity: page}
        annotations:
          summary: Hosts with a twentieth of the bytes were banned within a day, so further bans wait for the admin
          runbook: docs/runbook.md#bans-wait-for-you
      - alert: HostsDisputed
        expr: min(holdfast_swarm_hosts_disputed) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} hosts keep failing other hosts' reads, and no keeper can confirm it"
          runbook: docs/runbook.md#bans-wait-for-you
      - alert: StormWouldHealLate
        expr: min(holdfast_swarm_storm_heal_seconds) > 0.75 * max(holdfast_swarm_deadline_seconds)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "If 5% of the hosts left now, repair would take {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#stores-are-refused
      - alert: StoresRefused
        expr: max(holdfast_swarm_storing) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The swarm takes no new files
          runbook: docs/runbook.md#stores-are-refused
      - alert: ProofsBehind
        expr: max(holdfast_swarm_proof_lag_seconds) > max(holdfast_swarm_deadline_seconds) / 12
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A keeper is {{ $value | humanizeDuration }} behind with its challenges"
          runbook: docs/runbook.md#stores-are-refused

  - name: holdfast-nodes
    rules:
      # Without a quorum the rules above have nothing to go on, so this one stands in for them all.
      - alert: NoQuorum
        expr: absent(holdfast_ready{role="keeper"} == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No keeper has a quorum, so nothing is stored or repaired
          runbook: docs/runbook.md#a-keeper-dies
      - alert: MemberDown
        expr: min(holdfast_swarm_members_down) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Members that are down: {{ $value }}"
          runbook: docs/runbook.md#a-keeper-dies
      - alert: KeeperAbsent
        expr: min(holdfast_swarm_keepers_absent - holdfast_swarm_members_down) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A keeper that is no member has no session; holdfast status says why
          runbook: docs/runbook.md#a-keeper-dies
      - alert: KeeperUnfit
        expr: max(holdfast_swarm_keepers_resting) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A keeper cannot do its work; holdfast status says why
          runbook: docs/runbook.md#repair-has-stalled
      - alert: CatalogIncomplete
        expr: max(holdfast_swarm_catalog_complete) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The keepers are still not sure that they know of every file
          runbook: docs/runbook.md#all-keepers-are-lost
      - alert: FilesUnprotected
        expr: min(holdfast_swarm_files_unprotected) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} files are on shelves but in no packing list, so nothing repairs them"
          runbook: docs/runbook.md#files-are-in-no-packing-list
      - alert: NodeNotReady
        expr: holdfast_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} cannot do its job; its /readyz says why"
          runbook: docs/runbook.md#a-keeper-dies
