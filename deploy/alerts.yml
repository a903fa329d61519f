# Prometheus alert rules for one network. Name this file under `rule_files`.
groups:
  - name: hivewise
    rules:
      - alert: HivewiseNotReady
        expr: hivewise_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not joined, or is revoked."
      - alert: HivewiseHubCutOff
        expr: hivewise_neighbours == 0 and hivewise_routing_hubs > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no neighbours."
      - alert: HivewiseNoBoxUp
        expr: absent(hivewise_routing_hubs)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No box can be scraped."
      # Each start resets the `for` of the other rules, so these two look back instead.
      - alert: HivewiseRestartsOften
        expr: changes(hivewise_start_timestamp_seconds[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has started {{ $value }} times in half an hour."
      # On an ordinary day a tenth of the boxes are out, so these two allow for a few more.
      - alert: HivewiseBoxesOftenDown
        expr: count_over_time((min(hivewise_routing_hubs_missing / hivewise_routing_hubs) > 0.15)[10m:10s]) > 36
        labels: {severity: warning}
        annotations:
          summary: "Over 15% of the boxes were down for over 6 of the last 10 minutes."
      - alert: HivewiseBoxesDown
        expr: min(hivewise_routing_hubs_missing / hivewise_routing_hubs) > 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the listed boxes are down. `hivewise fleet` names them."
      - alert: HivewiseTooFewBoxesForReceipts
        expr: min(hivewise_routing_hubs_missing / hivewise_routing_hubs) > 1 / 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No box hears two thirds of the list."
      - alert: HivewiseNotVouching
        expr: hivewise_routing_steady == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} vouches for nothing. Its log says why."
      - alert: HivewiseBoxesDiffer
        expr: hivewise_differing_boxes > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} labels answers, since boxes differ in map or calendar."
      - alert: HivewiseZonesStayLabelled
        expr: hivewise_routing_zones_catching_up > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot catch up on {{ $value }} zones. Their disks may be lost."
      - alert: HivewiseNoReceipts
        expr: hivewise_routing_zones_without_receipt > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Keepers do not confirm the changes of {{ $labels.instance }}."
      - alert: HivewiseOtherProtocol
        expr: max(hivewise_routing_other_protocols) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A box runs a release that the others cannot work with."
      - alert: HivewiseListNotSpread
        expr: max(hivewise_routing_list_number) > min(hivewise_routing_list_number)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some boxes lack the newest list of hubs."
      - alert: HivewiseEditionNotSpread
        expr: max(hivewise_edition) > min(hivewise_edition)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some nodes lack edition {{ $value }}."
      - alert: HivewiseOtherMaps
        expr: hivewise_other_maps > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has neighbours whose map has other ids."
      - alert: HivewiseCertificateNearItsEnd
        expr: hivewise_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in under 14 days."
      - alert: HivewiseFewAnswersVouchedFor
        expr: sum(rate(hivewise_judged_total{quality="vouched"}[5m])) / sum(rate(hivewise_judged_total{quality!="unknown"}[5m])) < 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Hubs vouch for only {{ $value | humanizePercentage }} of answers."
      - alert: HivewiseManyAnswersLabelled
        expr: sum(rate(hivewise_replies_total{quality="degraded"}[5m])) / sum(rate(hivewise_replies_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Apps get {{ $value | humanizePercentage }} of their replies labelled."
      - alert: HivewisePhoneLabelsEverything
        expr: hivewise_routing_labelling == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} labels all its answers."
