package role

import (
	"context"
	"errors"
	"net"

	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
)

func runSponsor(ctx context.Context, env *environment) (err error) {
	config := sponsornode.Config{
		Genesis: env.plan.Genesis, ServiceKey: env.plan.GetServiceKey(), DataDirectory: env.dataDirectory,
		IssuerIndex: env.process.Index, SentinelIndex: env.process.Index, Access: issuer.Access{TokenSecrets: [][]byte{env.plan.GetTokenSecret()}},
		Dial: env.newAuditorDialer(), AuditDial: env.newCovertDialer(netfault.OriginSentinelAudit), WrapHandler: env.countAuditCalls,
		Now: env.now, Logger: env.logger, OnReady: env.signalReady,
	}
	if config.IssuerListener, err = net.Listen("tcp", env.plan.GetListenAddress(env.process, env.process.Address)); err != nil {
		return err
	}
	if env.plan.RunsSentinel(env.process.Index) {
		if config.SentinelListener, err = net.Listen("tcp", env.plan.GetListenAddress(env.process, env.process.SecondAddress)); err != nil {
			return errors.Join(err, config.IssuerListener.Close())
		}
	}
	return sponsornode.Run(ctx, config)
}
