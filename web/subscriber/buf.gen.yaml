version: v2
clean: true
inputs:
  - directory: ../..
    types:
      - streamjury.v1.IssuerService.IssueTickets
      - streamjury.v1.IssuerService.ListAdmittedStreams
      - streamjury.v1.IssuerService.ReleaseTicket
      - streamjury.v1.IssuerService.SubmitReceipt
      - streamjury.v1.ServiceKeyEndorsement
      - streamjury.v1.Receipt
      - streamjury.v1.Challenge
      - streamjury.v1.Renew
      - streamjury.v1.Repair
      - streamjury.v1.RepairData
      - streamjury.v1.RepairEnd
      - streamjury.v1.Gap
      - streamjury.v1.Subscribe
      - streamjury.v1.SubscribeAck
      - streamjury.v1.Status
      - streamjury.v1.Route
      - streamjury.v1.Ping
      - streamjury.v1.Pong
      - streamjury.v1.Close
      - streamjury.v1.Probe
plugins:
  - local: protoc-gen-es
    out: src/generated
    include_imports: true
    opt: [target=ts, import_extension=js]
