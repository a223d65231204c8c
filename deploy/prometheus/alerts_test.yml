# For promtool test rules, which the tests of internal/app/metrics run.
rule_files: [alerts.yml]
tests:
  - name: one keeper's word raises no alarm, but that of all does
    interval: 1m
    input_series:
      - {series: 'holdfast_swarm_oldest_loss_seconds{instance="a"}', values: 0+60x40}
      - {series: 'holdfast_swarm_oldest_loss_seconds{instance="b"}', values: 9999+0x40}
      - {series: 'holdfast_swarm_deadline_seconds{instance="a"}', values: 1800+0x40}
    alert_rule_test:
      - {eval_time: 30m, alertname: RepairLate}
      - eval_time: 35m
        alertname: RepairLate
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A slot has been lost for 35m 0s, which breaks the repair promise
              runbook: docs/runbook.md#a-region-drops
  - name: a keeper that sees nothing wrong cannot hide overdue proofs
    interval: 1m
    input_series:
      - {series: 'holdfast_swarm_oldest_unproved_seconds{instance="a"}', values: 0+60x20}
      - {series: 'holdfast_swarm_oldest_unproved_seconds{instance="b"}', values: 0+0x20}
      - {series: 'holdfast_swarm_deadline_seconds{instance="a"}', values: 1800+0x20}
    alert_rule_test:
      - {eval_time: 7m, alertname: SlotsUnproved}
      - eval_time: 9m
        alertname: SlotsUnproved
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A proof has been due for 9m 0s, so losses may go unseen
              runbook: docs/runbook.md#repair-has-stalled
  - name: one keeper's word that complaints are overdue is enough, and the alert ends with them
    interval: 1m
    input_series:
      - {series: 'holdfast_swarm_complaints_overdue{instance="a"}', values: 0+0x4 2+0x4 0+0x4}
      - {series: 'holdfast_swarm_complaints_overdue{instance="b"}', values: 0+0x14}
    alert_rule_test:
      - {eval_time: 5m, alertname: ComplaintsOverdue}
      - eval_time: 7m
        alertname: ComplaintsOverdue
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: 2 complaints that a host fails its readers have no verdict, so losses may go uncounted
              runbook: docs/runbook.md#repair-has-stalled
      - {eval_time: 11m, alertname: ComplaintsOverdue}
  - name: keepers that cannot be scraped count as having no quorum
    interval: 1m
    input_series:
      - {series: 'holdfast_ready{role="keeper", instance="a"}', values: 1+0x10 stale}
      - {series: 'holdfast_ready{role="keeper", instance="b"}', values: 0+0x20}
      - {series: 'holdfast_ready{role="gateway", instance="c"}', values: 1+0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: NoQuorum}
      - eval_time: 14m
        alertname: NoQuorum
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No keeper has a quorum, so nothing is stored or repaired
              runbook: docs/runbook.md#a-keeper-dies
  - name: a stolen keeper cannot hide its drops
    interval: 1m
    input_series:
      - {series: 'holdfast_swarm_drop_surge{instance="a"}', values: 0+0x4 1+0x5}
      - {series: 'holdfast_swarm_drop_surge{instance="b"}', values: 0+0x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: DropSurge}
      - eval_time: 7m
        alertname: DropSurge
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A keeper's key has sent seated shelves to the trash, where they are safe for only a day
              runbook: docs/runbook.md#a-key-is-stolen
