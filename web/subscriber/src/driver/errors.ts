export function convertToError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}

export function wrapError(context: string, cause: unknown): Error {
  return new Error(`${context}: ${convertToError(cause).message}`, { cause });
}

export function joinErrors(candidates: (Error | undefined)[]): Error | undefined {
  const errors = candidates.filter((error) => error !== undefined);
  return errors.length > 1 ? new AggregateError(errors, errors.map(({ message }) => message).join("; ")) : errors[0];
}
