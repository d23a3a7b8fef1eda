package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// raiseAuditBudget makes the admin a second sponsor, whose one stream reports traffic that it does not carry. Panels
// are paid from reported deliveries, and one jury needs about 50,000 a second, more than a test machine can deliver.
func (r *run) raiseAuditBudget(ctx context.Context) error {
	serviceKey, publisherKey := client.GenerateKey(), client.GenerateKey()
	admin, service, publisher := r.adminKey.Public(), serviceKey.Public(), publisherKey.Public()
	id, terms := uint32(len(streamPlans)+1), history.StreamTerms{PayPerEpoch: 10, InitialFunding: 10_000, RelayCount: 1}
	r.history.Streams[id] = terms
	submit := func(signer client.PrivateKey, action client.Action) error {
		return r.submitSetupTransaction(ctx, signer, client.NewBody(action))
	}
	return errors.Join(
		submit(r.adminKey, &apiv1.AdmitSponsor{SponsorKey: admin[:], Name: "audit budget"}),
		submit(r.adminKey, &apiv1.SponsorServices{ServiceKey: service[:], IssuerAddresses: []string{r.AllocateAddress()}}),
		submit(r.adminKey, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{{TotalFunding: terms.InitialFunding, Settings: &apiv1.StreamSettings{
			Name: "audit budget", PublisherKey: publisher[:], RelayCount: 1, PayPerEpoch: terms.PayPerEpoch, DeadlineMs: 5000,
		}}}}),
		submit(publisherKey, &apiv1.ReportPublishRates{StreamIds: []uint32{id}, MessagesPerEpoch: []uint64{10_000}}),
		submit(serviceKey, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: id, SubscriberCounts: []uint32{2_000}}}}),
	)
}

// fileFalseFlag accuses a stream peer of one of the first flaggerCount relays with invented samples. The ledger may refuse the flag.
func (r *run) fileFalseFlag(ctx context.Context, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	flagger := drawElement(random, r.relays[:flaggerCount])
	page, err := r.ledger.ListStreams(ctx, &apiv1.ListStreamsRequest{RelayId: flagger.id, SponsorId: 1})
	if err != nil || len(page.GetStreams()) == 0 {
		return
	}
	peers := slices.DeleteFunc(drawElement(random, page.GetStreams()).GetRelayIds(), func(id uint32) bool { return id == flagger.id })
	if len(peers) == 0 {
		return
	}
	now := time.Now()
	flag := &apiv1.FlagRelay{AccusedId: drawElement(random, peers), Charge: apiv1.Charge_CHARGE_DROPPING, Samples: &apiv1.SampleSummary{
		StartedAtMs: now.Add(-r.epoch / 2).UnixMilli(), EndedAtMs: now.UnixMilli(), SampleCount: 40, MissCount: 9, Commitment: history.FalseFlagCommitment,
	}}
	_, err = r.ledger.Submit(ctx, flagger.key, client.NewBody(flag))
	if code := client.GetRejectionCode(err); code == apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID {
		r.reportFailure("fees", "flag of %s is within its free units: %v", flagger.Name, err)
	} else if code != 0 {
		r.logProgress("false flag refused: %v", err)
	}
}
