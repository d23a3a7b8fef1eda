package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	relayStake      = 100_000
	populateTimeout = 2 * time.Minute
	launchDelay     = time.Second
	pollInterval    = 100 * time.Millisecond
)

// populateLedger admits the sponsor, bonds the relays, launches the network and waits for its first beacon round
// in epoch 1. Every step is harmless to repeat, and a launched network gets none.
func (f *files) populateLedger(ctx context.Context, getTime func() time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, populateTimeout)
	defer cancel()
	ledger, err := client.New(client.Config{Genesis: f.genesis, Now: getTime})
	if err != nil {
		return err
	}
	defer ledger.Close()
	for {
		network, err := ledger.GetNetwork(ctx)
		if err != nil {
			return fmt.Errorf("wait for the ledger: %w", err)
		}
		switch status := network.Status; {
		case status.Epoch > 0 && status.RevealedRound > 0:
			return nil
		case status.LaunchTimeMs != 0:
			_ = retry.Sleep(ctx, pollInterval) // The next query reports the end of ctx.
		default:
			if err := f.launchNetwork(ctx, ledger, getTime); err != nil {
				return fmt.Errorf("launch the network: %w", err)
			}
		}
	}
}

// waitForCatchUp returns once the ledger has settled the epochs for which the devnet was stopped. Until then its time is
// in the past, daemons follow that time, and every ticket expires at once.
func (f *files) waitForCatchUp(ctx context.Context, onDelay func(epochCount int64)) error {
	ledger, err := client.New(client.Config{Genesis: f.genesis})
	if err != nil {
		return err
	}
	defer ledger.Close()
	for startedAt, isReported := time.Now(), false; ; {
		network, err := ledger.GetNetwork(ctx)
		if err != nil {
			return fmt.Errorf("wait for the ledger: %w", err)
		}
		epochCount := (time.Now().UnixMilli() - network.Status.TimeMs) / f.genesis.Parameters.EpochMs
		if epochCount <= 0 {
			return nil
		}
		if !isReported && time.Since(startedAt) > time.Second && onDelay != nil {
			isReported = true
			onDelay(epochCount)
		}
		_ = retry.Sleep(ctx, pollInterval) // The next query reports the end of ctx.
	}
}

// activateNewestRules upgrades a devnet of an earlier release, because the daemons need the newest rules. They apply
// when the current epoch ends.
func (f *files) activateNewestRules(ctx context.Context, onActivation func(version uint32)) error {
	ledger, err := client.New(client.Config{Genesis: f.genesis})
	if err != nil {
		return err
	}
	defer ledger.Close()
	for {
		network, err := ledger.GetNetwork(ctx)
		if err != nil || network.Status.RulesVersion == state.MaxRulesVersion {
			return err
		}
		if adminKey := network.Status.AdminKey; len(adminKey) > 0 && !bytes.Equal(adminKey, f.admin.Public().Bytes()) {
			return nil // The holder of the new admin key activates them.
		}
		if network.Status.NextRulesVersion != state.MaxRulesVersion {
			if _, err := ledger.Submit(ctx, f.admin, transaction.NewBody(&apiv1.ActivateRules{Version: state.MaxRulesVersion})); err != nil {
				return fmt.Errorf("activate rules %d: %w", state.MaxRulesVersion, err)
			}
			if onActivation != nil {
				onActivation(state.MaxRulesVersion)
			}
		}
		_ = retry.Sleep(ctx, pollInterval) // The next query reports the end of ctx.
	}
}

func (f *files) launchNetwork(ctx context.Context, ledger *client.Client, getTime func() time.Time) error {
	submit := func(signer identity.PrivateKey, action transaction.Action) error {
		_, err := ledger.Submit(ctx, signer, transaction.NewBody(action))
		return err
	}
	if err := submit(f.admin, &apiv1.AdmitSponsor{SponsorKey: f.sponsor.Public().Bytes(), Name: "devnet"}); err != nil {
		return err
	}
	accountSecret, err := revocation.NewEncryptedAccountSecret(f.sponsor, f.service.Public())
	if err != nil {
		return err
	}
	if err := submit(f.sponsor, &apiv1.SponsorServices{
		AccountSecret:     accountSecret,
		ServiceKey:        f.service.Public().Bytes(),
		Endorsement:       ticket.EndorseServiceKey(f.sponsor, ledger.NetworkID(), f.service.Public(), 1),
		IssuerAddresses:   []string{f.getAddress(issuerPort)},
		SentinelAddresses: []string{f.getAddress(sentinelPort)},
	}); err != nil {
		return err
	}
	for index, key := range f.relayKeys {
		_, err := ledger.GetRelayByNodeKey(ctx, key.Public())
		if errors.Is(err, client.ErrNotFound) {
			relay := f.getRelay(index)
			join := ledger.NewJoinRelay(f.owner.Public(), key, relay.Address, relayStake).GetJoinRelay()
			join.WebsocketUrl = relay.WebSocketURL
			err = submit(f.owner, join)
		}
		if err != nil {
			return err
		}
	}
	// On a slow machine the ledger time can pass the launch time first; the caller then tries again.
	err = submit(f.admin, &apiv1.LaunchNetwork{LaunchTimeMs: getTime().Add(launchDelay).UnixMilli()})
	if client.GetRejectionCode(err) == transaction.Malformed {
		return nil
	}
	return err
}
