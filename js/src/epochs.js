// Follows a file's epoch proofs from the founding manifest to the manifest of the file's epoch.
import { MAX_EPOCH, areBytesEqual, encodeHex, requireCondition } from "./bytes.js";
import { TAGS, encodeLayout } from "./layout.js";
import { OWNER_COUNT } from "./manifest.js";
import { computeDigest } from "./merkle.js";
import { ByteReader } from "./reader.js";
import { decodeName } from "./schema.js";
import { hasPrimeOrder, isSignatureValid } from "./signature.js";
import { CHECKPOINT_QUORUM, verifyRecord } from "./signed.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */
/** @typedef {{name: string, root_key: Bytes, seat_signing_key: Bytes, seat_tls_key: Bytes}} EpochOwner */
/** @typedef {{name: string, version: number, digest: Bytes}} EpochKernel */

/**
 * What verification needs of one epoch's manifest. The founding manifest is one, without the optional fields.
 * @typedef {object} Epoch
 * @property {Bytes} id the consortium ID
 * @property {EpochOwner[]} owners
 * @property {EpochKernel[]} kernels
 * @property {Epoch[]} [earlier] the earlier epochs, by number
 * @property {Bytes} [digest] of the epoch's amendment
 * @property {number} [baseHeight] the last height of the previous epoch
 * @property {number} [committeeEpoch] the last epoch that changed an owner or a key
 */

const OWNER_KEY_NAMES = /** @type {const} */ (["root_key", "seat_signing_key", "seat_tls_key"]);

/**
 * @param {Epoch} founding
 * @param {Bytes[]} proofs those of the epochs from 1
 */
export async function followEpochProofs(founding, proofs) {
  let epoch = founding;
  for (const proof of proofs) epoch = await verifyEpochProof(epoch, proof);
  return epoch;
}

/**
 * Returns a manifest with the owners and keys of an epoch.
 * @param {Epoch} founding
 * @param {Bytes[]} proofs those of the epochs up to it that changed an owner or a key
 * @param {number} epochNumber
 */
export async function followCommitteeProofs(founding, proofs, epochNumber) {
  let epoch = founding;
  for (const proof of proofs) {
    const reader = new ByteReader(proof);
    const [number, previousDigest] = [reader.readInteger(4), reader.readBytes(32)];
    epoch = await verifyEpochProof(skipToEpoch(epoch, number - 1, previousDigest), proof);
    requireCondition(epoch.committeeEpoch === number, `the amendment of epoch ${number} changes no owner and no key`);
  }
  return skipToEpoch(epoch, epochNumber);
}

/**
 * Returns the manifest of a later epoch, on the assumption that none in between changes an owner or a key.
 * @param {Epoch} known
 * @param {number} epochNumber
 * @param {Bytes} [digest] of that epoch's amendment
 * @returns {Epoch}
 */
function skipToEpoch(known, epochNumber, digest) {
  const earlier = known.earlier ?? [];
  requireCondition(epochNumber >= earlier.length && epochNumber <= MAX_EPOCH, `epoch ${epochNumber} is not from ${earlier.length} to ${MAX_EPOCH}`);
  return epochNumber === earlier.length ? known : { ...known, digest, earlier: [...earlier, ...Array(epochNumber - earlier.length).fill(known)] };
}

/**
 * @param {Epoch} previous
 * @param {Bytes} proof
 * @returns {Promise<Epoch>}
 */
async function verifyEpochProof(previous, proof) {
  const [id, earlier] = [previous.id, [...(previous.earlier ?? []), previous]];
  const reader = new ByteReader(proof);
  const followsPrevious = reader.readInteger(4) === earlier.length && areBytesEqual(reader.readBytes(32), previous.digest ?? id);
  requireCondition(followsPrevious, `the amendment of epoch ${earlier.length} does not follow the previous manifest`);
  reader.readInteger(8); // The expiry concerns only the seats.
  const manifestReader = new ByteReader(reader.readBytes(reader.readInteger(2)));
  const [owners, kernels] = [readManifestOwners(manifestReader), readManifestKernels(manifestReader)];
  for (let seat = 0; seat < OWNER_COUNT; seat++) reader.readShortBytes();
  const layout = encodeLayout(TAGS.amendment, id, [reader.getConsumedBytes()]);
  const signatures = reader.readList(() => ({ key: reader.readBytes(32), signature: reader.readBytes(64) }));
  const recordLayout = encodeLayout(TAGS.signedAmendment, id, [reader.getConsumedBytes()]);
  const checkpoint = readSignedCheckpoint(previous, reader);
  const inclusion = { index: reader.readInteger(4), path: reader.readList(() => reader.readBytes(32)) };
  requireCondition(reader.offset === proof.length, "an epoch proof has trailing bytes");

  await verifyRecord(previous, recordLayout, inclusion, checkpoint, "amendment");
  checkSuccession(earlier, owners, new Set(signatures.map(({ key }) => encodeHex(key))));
  for (const { key, signature } of signatures) {
    const isValid = hasPrimeOrder(key) && (await isSignatureValid(key, layout, signature));
    requireCondition(isValid, `the amendment signature of key ${encodeHex(key)} is invalid`);
  }
  const keepsKeys = owners.every((owner, seat) => OWNER_KEY_NAMES.every((keyName) => areBytesEqual(owner[keyName], previous.owners[seat][keyName])));
  const committeeEpoch = keepsKeys ? previous.committeeEpoch : earlier.length;
  return { id, owners, kernels, earlier, committeeEpoch, digest: await computeDigest(layout), baseHeight: checkpoint.height };
}

/**
 * Reads a manifest's body up to its kernels.
 * @param {ByteReader} reader
 * @returns {EpochOwner[]}
 */
function readManifestOwners(reader) {
  const [constantsBytes, contractBytes] = [2 + 4 + 1 + 4, 4 + 4 + 2];
  reader.readShortBytes();
  reader.readBytes(constantsBytes);
  return Array.from({ length: OWNER_COUNT }, () => {
    const name = decodeName(String.fromCharCode(...reader.readShortBytes()), "an amendment's owner");
    const [root_key, seat_signing_key, seat_tls_key] = OWNER_KEY_NAMES.map(() => reader.readBytes(32));
    reader.readBytes(contractBytes);
    reader.readList(() => reader.readShortBytes());
    return { name, root_key, seat_signing_key, seat_tls_key };
  });
}

/**
 * Reads a manifest's body from its kernels on.
 * @param {ByteReader} reader
 * @returns {EpochKernel[]}
 */
function readManifestKernels(reader) {
  const [limitsBytes, sharesBytes, memoryBytes, jobLimitsBytes] = [4 + 4 + 4 + 2, 4 * OWNER_COUNT, 4, 4 + 1];
  const kernels = reader.readList(() => {
    const [name, version] = [String.fromCharCode(...reader.readShortBytes()), reader.readInteger(2)];
    reader.readBytes(limitsBytes);
    return { name, version, digest: new Uint8Array(32) };
  });
  if (reader.offset === reader.bytes.length) return kernels;
  const layoutVersion = reader.readInteger(1);
  requireCondition(layoutVersion <= 3, `an amendment's manifest has version ${layoutVersion}, which needs a later release of this package`);
  reader.readBytes(sharesBytes);
  for (const kernel of kernels) {
    kernel.digest = reader.readBytes(32);
    reader.readBytes(memoryBytes);
    reader.readList(() => reader.readBytes(32));
    if (layoutVersion === 3) reader.readBytes(jobLimitsBytes);
  }
  return kernels;
}

/**
 * @param {Epoch} epoch
 * @param {ByteReader} reader
 * @returns {import("./signed.js").Checkpoint}
 */
function readSignedCheckpoint({ owners }, reader) {
  return {
    epoch: reader.readInteger(4),
    height: reader.readInteger(8),
    previous_digest: reader.readBytes(32),
    clock_ms: reader.readInteger(8),
    wall_time_ms: reader.readInteger(8),
    record_count: reader.readInteger(4),
    records_root: reader.readBytes(32),
    state_digest: reader.readBytes(32),
    signatures: reader.readList(() => ({ owner: owners[reader.readInteger(1)]?.name, signature: reader.readBytes(64) })),
  };
}

/**
 * Applies the rules on who may change which keys.
 * @param {Epoch[]} earlier
 * @param {EpochOwner[]} owners
 * @param {Set<string>} signers the hexadecimal keys that signed the amendment
 */
function checkSuccession(earlier, owners, signers) {
  const previousOwners = earlier[earlier.length - 1].owners;
  const earlierOwners = earlier.flatMap((epoch) => epoch.owners);
  const usedKeys = new Set(earlierOwners.flatMap((owner) => OWNER_KEY_NAMES.map((keyName) => encodeHex(owner[keyName]))));
  const hasApproved = previousOwners.map((owner) => signers.has(encodeHex(owner.root_key)));
  const isReplaced = owners.map((owner, seat) => owner.name !== previousOwners[seat].name);
  requireCondition(hasApproved.filter(Boolean).length >= CHECKPOINT_QUORUM, `an amendment needs ${CHECKPOINT_QUORUM} root keys`);
  requireCondition(isReplaced.filter(Boolean).length <= 1, "an amendment may replace only one owner");
  for (const [seat, owner] of owners.entries()) {
    const isNameValid = !isReplaced[seat] || earlierOwners.every(({ name }) => name !== owner.name);
    requireCondition(isNameValid, `the owner name ${owner.name} was used before`);
    for (const keyName of OWNER_KEY_NAMES) {
      if (!isReplaced[seat] && areBytesEqual(owner[keyName], previousOwners[seat][keyName])) continue;
      const [key, label] = [encodeHex(owner[keyName]), `the new ${keyName} of ${owner.name}`];
      requireCondition(!usedKeys.has(key), `${label} was used before`);
      requireCondition(signers.has(key), `${label} has not signed its amendment`);
      requireCondition(isReplaced[seat] || hasApproved[seat], `${label} lacks that owner's approval`);
    }
  }
}
