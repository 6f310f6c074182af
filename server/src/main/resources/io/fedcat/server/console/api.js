// Reads from the node that served the page.

const CREDENTIAL = 'fedcat-credential';
const TIMEOUT_MS = 5000;
// The newest format level whose tables these pages understand.
const FORMAT_LEVEL = '18';

/** It lasts as long as the tab, and goes to no other origin. */
export const credential = {
  get: () => sessionStorage.getItem(CREDENTIAL),
  set: value => sessionStorage.setItem(CREDENTIAL, value),
  forget: () => sessionStorage.removeItem(CREDENTIAL),
};

/** Resolves to the reply, or rejects with an error whose `status` is the reply's, if there was one. */
export async function get(path) {
  const headers = {'fedcat-level': FORMAT_LEVEL, ...(credential.get() && {authorization: `Bearer ${credential.get()}`})};
  const response = await fetch(`v1/${path}`, {headers, signal: AbortSignal.timeout(TIMEOUT_MS)});
  const body = JSON.parse(await response.text(), keepLongDigits);
  if (!response.ok) throw Object.assign(new Error(body.message), {status: response.status});
  return body;
}

/** For what a page can do without: null if the credential does not reach that far. */
export const getIfAllowed = path => get(path).catch(error => (error.status === 403 ? null : Promise.reject(error)));

/** A snapshot id takes 64 bits, and a JavaScript number would round it. */
function keepLongDigits(key, value, context) {
  return typeof value === 'number' && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;
}
