import { AccessError } from "../api.js";
import { areBytesEqual } from "../wire/bytes.js";
import { PublicKey } from "../wire/identity.js";
import { encodeGrantKeys, verifyEndorsement } from "../wire/ticket.js";
import type { Grant } from "./grant.js";

/** Accepts the grants of serviceKey, and of a key that sponsorKey endorsed with a serial of at least minSerial. */
export interface Trust {
  serviceKey: Uint8Array;
  sponsorKey: Uint8Array;
  minSerial: bigint;
}

export function createTrust(pinnedKey: Uint8Array, minSerial = 0n): Trust {
  return { serviceKey: pinnedKey, sponsorKey: pinnedKey, minSerial };
}

/** Returns the trust that grant establishes. A page cannot see the issuer's TLS key, so it checks signatures in the grant. */
export async function authenticateGrant(trust: Trust, { message, route, ticket, stream }: Grant): Promise<Trust> {
  if (!areBytesEqual(route.serviceKey, trust.serviceKey)) {
    const serial = await verifyEndorsement(route, trust.sponsorKey);
    if (serial === undefined || serial < trust.minSerial) {
      throw new AccessError("untrusted", "the issuer's service key is not pinnedKey, and has no current endorsement by the sponsor key");
    }
  }
  if (!(await new PublicKey(route.serviceKey).verifySignature(encodeGrantKeys(stream, ticket, message.timeMs, route), message.keysSignature))) {
    throw new AccessError("untrusted", "the service key did not sign the keys in the grant");
  }
  return { serviceKey: route.serviceKey, sponsorKey: route.sponsorKey, minSerial: (await verifyEndorsement(route, route.sponsorKey)) ?? 0n };
}
