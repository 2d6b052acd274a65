// Calls to the dashboard's server.

/** Moves the token out of the address bar, where a screenshot or the history would keep it. */
function token() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    sessionStorage.setItem("token", given);
    history.replaceState(null, "", location.pathname + location.search);
  }
  return sessionStorage.getItem("token") ?? "";
}

/** @param {string} path @param {object} [body] */
async function call(path, body) {
  const response = await fetch(`api/${path}`, {
    method: body ? "POST" : "GET",
    headers: {
      Authorization: `Bearer ${token()}`,
      "Content-Type": "application/json",
      "Keybraid-City": new URLSearchParams(location.search).get("city") ?? "0",
    },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(15_000),
  }).catch(() => Promise.reject(new Error("No readings: the dashboard's server does not answer")));
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/** @returns {Promise<Overview>} */
export const overview = async () => (await call("overview")).json();

/** Each with its age. @returns {Promise<[number, Totals][]>} */
export const samples = async () => (await call("samples")).json();

/** @returns {Promise<Upgrade | null>} */
export const upgrade = async () => (await call("upgrade")).json();

/** @param {string} hours @param {string} name @returns {Promise<Timeline>} */
export const timeline = async (hours, name) =>
  (await call(`timeline?${new URLSearchParams({ hours, name })}`)).json();

/** @param {Record<string, number>} filter @returns {Promise<Routes>} */
export async function routes(filter) {
  const query = new URLSearchParams(Object.entries(filter).map(([key, node]) => [key, String(node)]));
  return (await call(`routes?${query}`)).json();
}

/** @param {string} name @returns {Promise<{count: number, first: Application[]} | null>} */
export const applications = async (name) =>
  (await call(`applications?${new URLSearchParams({ name })}`)).json();

/** @param {string[]} ends @param {Fault} fault @returns {Promise<boolean>} Whether anything changed. */
export const setFault = async (ends, fault) => (await call("fault", { ends, fault })).json();
